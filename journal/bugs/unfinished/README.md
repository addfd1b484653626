# Unfinished fixes

Each patch applies to the commit in its name. None has passed CI, and the claims in their documents are unverified.
