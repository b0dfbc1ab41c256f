"""An outside check of Emberline's promises. It knows the program's options and HTTP API, and none of its code."""
