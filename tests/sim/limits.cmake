# CTest reads this. A story of limits.toml has a thread for each seed.
file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/limits.toml stories REGEX "^\\[.*\\]$")
list(TRANSFORM stories REPLACE "[][]" "")
set_tests_properties(${stories} PROPERTIES LABELS figures)
if(NOT DEFINED ENV{STORY_SEED})
  set_tests_properties(${stories} PROPERTIES PROCESSORS 8)
endif()
