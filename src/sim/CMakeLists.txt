emberline_layer(sim emberline_radio emberline_record Threads::Threads HEADERS filesystem)

if(TARGET sim_tests)
  # tests/sim/nonce_test.cpp watches what the cipher is given.
  target_link_options(sim_tests PRIVATE LINKER:--wrap=EVP_CipherInit_ex,--wrap=CRYPTO_memcmp)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${PROJECT_SOURCE_DIR}/tests/sim/limits.cmake)
endif()
