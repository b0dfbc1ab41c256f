#pragma once

#include "core/status/status.h"
#include "modem/radio_port.h"

namespace emberline {

// Says when a real radio is too slow or too late for the mesh.
[[nodiscard]] std::vector<std::string> radio_alarms(const ModemReport& modem, const TransportStatus& heard,
                                                    int slowdown);

}  // namespace emberline
