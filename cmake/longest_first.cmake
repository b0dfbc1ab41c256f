# CTest reads this. It starts the costliest tests first, but knows no costs in a fresh build.
file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/../tests/slow.txt slow_tests REGEX "^[A-Z]")
set(cost 10000)
foreach(test IN LISTS slow_tests)
  set_tests_properties(${test} PROPERTIES COST ${cost})
  math(EXPR cost "${cost} - 1")
endforeach()
