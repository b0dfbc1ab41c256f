#pragma once

#include "cli/bridge/bridge_plan.h"

namespace emberline {

// A broker that has crashed sends no will, and may have restored `online`.
enum class Visit : bool { look, correct_status };

// Reads the broker's cursor, on a connection of its own, which has no will and gets no commands.
// Throws CommandFailure as MqttClient does, and InputError if the topics are another mesh's.
std::optional<RetainedCursor> visit_broker(const Broker& broker, const Topics& topics, Visit purpose);

// Throws InputError if the broker ends one connection when another comes, as it does if it gives all of a
// user's the same id. On one connection, answers would wait behind every command of a backlog.
void require_own_client_ids(const Broker& broker, const Topics& topics);

}  // namespace emberline
