emberline_layer(core OpenSSL::Crypto PkgConfig::ISAL PkgConfig::UTF8PROC PkgConfig::XXHASH PkgConfig::ZSTD
                Boost::headers fmt::fmt)
