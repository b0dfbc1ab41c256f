#pragma once

#include "tools/order_desk.h"

namespace emberline {

// Changes the key, if a unit that the console knows to be replaced or retired has it. Gives what is in the
// way when time runs out, in words, or nothing.
[[nodiscard]] std::string shut_out_former_units(const OrderDeskOptions& options, OrderDesk& desk,
                                                Output& output);

}  // namespace emberline
