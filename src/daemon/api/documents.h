// The JSON of the API's answers and of an exported log.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/node.h"
#include "core/port/config.h"
#include "core/service/console/command.h"
#include "core/status/status.h"

namespace emberline {

using Document = nlohmann::ordered_json;

// One line, in ASCII, so that no terminal acts on any of it.
[[nodiscard]] std::string to_line(const Document& document);

// As text that is harmless to show.
[[nodiscard]] std::string payload_text(ByteView payload);

[[nodiscard]] Document text_or_null(const std::string& text);
// Rounded up to a tenth.
[[nodiscard]] Document seconds_or_null(std::optional<Duration> duration);

// Its span, giver and urgency.
void add_giving(Document& document, const Entry& entry);
[[nodiscard]] Document entry_document(MeshId mesh, const Entry& entry, const Freshness& freshness);
[[nodiscard]] Document command_document(const NodeConfig& console, const CommandReport& report,
                                        const RosterLog& roster);
// Those of a unit of that kind.
void add_topics(Document& document, const std::string& kind);
[[nodiscard]] Document dictionary_document(const Dictionary& dictionary);
[[nodiscard]] Document orders_in_force_document(const OrdersInForce& in_force);
[[nodiscard]] Document draft_document(const History& draft);
[[nodiscard]] Document status_document(const NodeConfig& config, const NodeStatus& status, Instant now);

// Throws InputError unless it is a command's bytes.
[[nodiscard]] Bytes from_base64(const std::string& text);

}  // namespace emberline
