#include "daemon/api/page_files.h"

#include "embedded/ask_js.h"
#include "embedded/banner_js.h"
#include "embedded/board_css.h"
#include "embedded/board_js.h"
#include "embedded/buttons_js.h"
#include "embedded/condition_js.h"
#include "embedded/console_css.h"
#include "embedded/console_html.h"
#include "embedded/console_js.h"
#include "embedded/events_js.h"
#include "embedded/form_js.h"
#include "embedded/jobs_js.h"
#include "embedded/leaflet_css.h"
#include "embedded/leaflet_esm_min_js.h"
#include "embedded/links_js.h"
#include "embedded/log_js.h"
#include "embedded/map_js.h"
#include "embedded/page_js.h"
#include "embedded/recent_js.h"
#include "embedded/roster_js.h"
#include "embedded/rows_js.h"
#include "embedded/runs_js.h"
#include "embedded/sectors_js.h"
#include "embedded/sent_js.h"
#include "embedded/taps_js.h"
#include "embedded/units_js.h"
#include "embedded/warnings_js.h"

namespace emberline {

std::span<const PageFile> console_page_files() {
    static constexpr std::array files{PageFile{"/", html_type, embedded::console_html},
                                      PageFile{"/ask.js", script_type, embedded::ask_js},
                                      PageFile{"/banner.js", script_type, embedded::banner_js},
                                      PageFile{"/board.css", style_type, embedded::board_css},
                                      PageFile{"/board.js", script_type, embedded::board_js},
                                      PageFile{"/condition.js", script_type, embedded::condition_js},
                                      PageFile{"/console.css", style_type, embedded::console_css},
                                      PageFile{"/console.js", script_type, embedded::console_js},
                                      PageFile{"/form.js", script_type, embedded::form_js},
                                      PageFile{"/buttons.js", script_type, embedded::buttons_js},
                                      PageFile{"/taps.js", script_type, embedded::taps_js},
                                      PageFile{"/events.js", script_type, embedded::events_js},
                                      PageFile{"/jobs.js", script_type, embedded::jobs_js},
                                      PageFile{"/links.js", script_type, embedded::links_js},
                                      PageFile{"/log.js", script_type, embedded::log_js},
                                      PageFile{"/map.js", script_type, embedded::map_js},
                                      PageFile{"/recent.js", script_type, embedded::recent_js},
                                      PageFile{"/page.js", script_type, embedded::page_js},
                                      PageFile{"/roster.js", script_type, embedded::roster_js},
                                      PageFile{"/rows.js", script_type, embedded::rows_js},
                                      PageFile{"/runs.js", script_type, embedded::runs_js},
                                      PageFile{"/sectors.js", script_type, embedded::sectors_js},
                                      PageFile{"/sent.js", script_type, embedded::sent_js},
                                      PageFile{"/units.js", script_type, embedded::units_js},
                                      PageFile{"/warnings.js", script_type, embedded::warnings_js},
                                      PageFile{"/leaflet.css", style_type, embedded::leaflet_css},
                                      PageFile{"/leaflet.js", script_type, embedded::leaflet_esm_min_js}};
    return files;
}

}  // namespace emberline
