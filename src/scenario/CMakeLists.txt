emberline_layer(scenario emberline_table tomlplusplus::tomlplusplus PkgConfig::GEOGRAPHIC HEADERS filesystem)
