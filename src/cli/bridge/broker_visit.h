#pragma once

#include "cli/bridge/bridge_plan.h"

namespace emberline {

// A broker that has crashed sends no will, and may have restored `online`.
enum class Visit : bool { look, correct_status };

// Reads the broker's cursor, on a connection of its own, which has no will and takes no commands.
// Throws CommandFailure as MqttClient does, and InputError if the topics are another mesh's.
std::optional<RetainedCursor> visit_broker(const Broker& broker, const Topics& topics, Visit purpose);

}  // namespace emberline
