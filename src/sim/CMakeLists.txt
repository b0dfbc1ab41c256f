emberline_layer(sim emberline_radio emberline_record Threads::Threads)
