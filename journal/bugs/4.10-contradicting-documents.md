# 4.10: the documents contradicted one another

A model found fourteen pairs (X1 to X14) while it listed the promises, and a tester found that `lab up` runs standing flows. Each page had been
updated alone when a limit was found.

- X1, X7: the fixes of K1 and K2 made the stronger statement true in more cases. What remains is stated on both pages.
- X2, X4, X5, X11: the stronger statement is still false (K19, K18, K21), so it now names the limit.
- X3, X6, X8, X9, X10, X12, X13, X14: both statements described the product, but one left out a condition. It has it now.

No test checks prose.
