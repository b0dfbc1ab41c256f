// Lets one route read another's bounded answer, with no connection in between.
#pragma once

#include <boost/asio/io_context.hpp>
#include <optional>

#include "daemon/http/exchange.h"

namespace emberline {

// `on_end` runs once, after the last line, and gets a refusal unless the answer was whole.
[[nodiscard]] ExchangePointer make_inner_exchange(boost::asio::io_context& loop,
                                                  std::function<void(std::string_view)> on_line,
                                                  std::function<void(std::optional<HttpResponse>)> on_end);

}  // namespace emberline
