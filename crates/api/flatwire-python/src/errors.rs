//! The exception classes.

use flatwire_client::{OperationError, Rejection};
use pyo3::exceptions::PyException;
use pyo3::{PyErr, create_exception};

create_exception!(flatwire, FlatwireError, PyException);
create_exception!(flatwire, ConnectError, FlatwireError);
create_exception!(flatwire, RefusedError, FlatwireError);
create_exception!(flatwire, PendingError, FlatwireError);
create_exception!(flatwire, RejectedError, FlatwireError);

pub(crate) fn convert_operation_error(error: OperationError) -> PyErr {
    match error {
        OperationError::Refused(refusal) => RefusedError::new_err(refusal.to_string()),
        OperationError::Pending => PendingError::new_err(error.to_string()),
        OperationError::Disconnected => ConnectError::new_err(error.to_string()),
        _ => FlatwireError::new_err(error.to_string()),
    }
}

pub(crate) fn convert_rejection(rejection: Rejection) -> PyErr {
    RejectedError::new_err(rejection.to_string())
}
