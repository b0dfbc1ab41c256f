// The radio port of a node with a real modem. The node's clock is the machine's, `slowdown` times slower.
#pragma once

#include <memory>

#include "modem/modem.h"
#include "modem/radio_port.h"

namespace boost::asio {
class io_context;
}

namespace emberline {

[[nodiscard]] std::unique_ptr<RadioPort> open_modem_port(boost::asio::io_context& loop,
                                                         std::unique_ptr<Modem> modem, int slowdown);

}  // namespace emberline
