#include "daemon/api/page_files.h"

#include "embedded/console_css.h"
#include "embedded/console_html.h"
#include "embedded/console_js.h"
#include "embedded/form_js.h"
#include "embedded/log_js.h"
#include "embedded/page_js.h"
#include "embedded/roster_js.h"
#include "embedded/rows_js.h"
#include "embedded/sent_js.h"
#include "embedded/units_js.h"

namespace emberline {

std::span<const PageFile> console_page_files() {
    static constexpr std::array files{PageFile{"/", html_type, embedded::console_html},
                                      PageFile{"/console.css", style_type, embedded::console_css},
                                      PageFile{"/console.js", script_type, embedded::console_js},
                                      PageFile{"/form.js", script_type, embedded::form_js},
                                      PageFile{"/log.js", script_type, embedded::log_js},
                                      PageFile{"/page.js", script_type, embedded::page_js},
                                      PageFile{"/roster.js", script_type, embedded::roster_js},
                                      PageFile{"/rows.js", script_type, embedded::rows_js},
                                      PageFile{"/sent.js", script_type, embedded::sent_js},
                                      PageFile{"/units.js", script_type, embedded::units_js}};
    return files;
}

}  // namespace emberline
