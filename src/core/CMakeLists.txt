emberline_layer(core OpenSSL::Crypto PkgConfig::ISAL PkgConfig::UTF8PROC PkgConfig::XXHASH Boost::headers fmt::fmt)
