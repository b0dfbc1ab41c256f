emberline_layer(core OpenSSL::Crypto PkgConfig::ISAL PkgConfig::XXHASH Boost::headers fmt::fmt)
