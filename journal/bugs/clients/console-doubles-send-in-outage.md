# The console doubled a send that waited for its lane

**Found by** a model, using 0.4.0 as a user would.

**How it showed.** With two of three servers stopped, an operator sent, closed the dialog, and sent the same again. It acted twice in 5 tries of 9. In 3 more the page said that a repeat could not double, and it did.

**Cause.** A send was recorded only once its lane had opened, and was forgotten as soon as any attempt was answered, seen or not.

**Fix.** A send is recorded by its content before anything leaves. It is settled only when the operator closes a dialog that shows its fate, and advice to repeat it unsettles it.

**Test.** `neverDoublesASendWhoseLaneIsSlowToOpen` and `neverDoublesASendInAnOutage`, in the tour that `ConsoleTest` runs.

**Cost.** An operator who means to send the same content again, and has not seen the first end, must send twice. The first is answered "Saved earlier".
