emberline_layer(airlink emberline_radio emberline_field Threads::Threads)
