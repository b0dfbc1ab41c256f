# In a header, since a flag with the checkout's path would keep ccache from sharing any test between checkouts.
file(CONFIGURE OUTPUT test_headers/source_folder.h
     CONTENT "#pragma once\n#define EMBERLINE_SOURCE_DIR \"${PROJECT_SOURCE_DIR}\"\n")

# Builds the folder's sources as the library emberline_NAME, linked to the remaining arguments,
# and the sources in tests/NAME as the program NAME_tests. HEADERS names large library headers that most sources use.
function(emberline_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" "" HEADERS)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(emberline_${name} STATIC ${sources})
  target_include_directories(emberline_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(emberline_${name} PUBLIC ${layer_UNPARSED_ARGUMENTS})
  emberline_precompile(emberline_${name} ${layer_HEADERS})

  file(GLOB_RECURSE tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(BUILD_TESTING AND tests)
    add_executable(${name}_tests ${tests})
    target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_BINARY_DIR}/test_headers)
    target_link_libraries(${name}_tests PRIVATE emberline_${name} GTest::gmock GTest::gtest_main rapidcheck)
    emberline_precompile(${name}_tests gmock/gmock.h gtest/gtest.h ${layer_HEADERS})
    gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
    set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${PROJECT_SOURCE_DIR}/cmake/longest_first.cmake)
  endif()
endfunction()
