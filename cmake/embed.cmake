# emberline_embed(TARGET FILE...) compiles web assets into TARGET. For "web/console.js", its sources may
# include "embedded/console_js.h" and use the std::string_view emberline::embedded::console_js.
# The headers are written when CMake configures, which it does again whenever an asset changes.
function(emberline_embed target)
  set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
  foreach(asset IN LISTS ARGN)
    get_filename_component(path ${asset} ABSOLUTE)
    get_filename_component(name ${asset} NAME)
    string(MAKE_C_IDENTIFIER ${name} symbol)
    file(READ ${path} content)
    configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embedded.h.in ${generated}/embedded/${symbol}.h @ONLY)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  endforeach()
  target_include_directories(${target} SYSTEM PRIVATE ${generated})
endfunction()
