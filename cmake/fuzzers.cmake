# Each tests/fuzz/LAYER_NAME.cpp is a libFuzzer program for that layer. Other builds only list them, so that
# clang-tidy knows how they compile.
option(EMBERLINE_FUZZ "Link the fuzzers; needs Clang" OFF)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/fuzz/*.cpp)
foreach(source IN LISTS fuzzer_sources)
  get_filename_component(name ${source} NAME_WE)
  string(REGEX MATCH "^[a-z]+" layer ${name})
  if(EMBERLINE_FUZZ)
    add_executable(fuzz_${name} ${source})
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_${name} PRIVATE emberline_${layer})
  add_dependencies(fuzzers fuzz_${name})
endforeach()
