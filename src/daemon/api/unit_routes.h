#pragma once

#include "daemon/api/documents.h"
#include "daemon/api/held_requests.h"
#include "daemon/host/node_host.h"
#include "daemon/host/wanted_commands.h"

namespace emberline {

// /v1/nodes, /v1/nodes.geojson, /v1/roster and /v1/state.
class UnitRoutes {
public:
    using StatusHandler = std::function<void(NodeId, const UnitStatus&)>;

    // `on_status` gets each row that a client is shown.
    UnitRoutes(NodeHost& host, StatusHandler on_status) : host_(host), on_status_(std::move(on_status)) {}

    void list_nodes(const HttpRequest& request, const ExchangePointer& exchange);
    void map_nodes(const HttpRequest& request, const ExchangePointer& exchange);
    void list_roster(const HttpRequest& request, const ExchangePointer& exchange);
    void report_state(const HttpRequest& request, const ExchangePointer& exchange);
    void set_text(const std::string& text) { set_state({state_.battery_percent, text}); }

private:
    enum class Form : std::uint8_t { rows, labels, features };

    struct Reader {
        ExchangePointer exchange;
        EntryFilter filter;
        Form form = Form::rows;
        bool has_begun = false;  // a feature has gone
        WallClock::time_point waits_until;
        std::vector<NodeId> units;  // still to send, falling
    };
    using ReaderPointer = std::shared_ptr<Reader>;

    void set_state(const UnitState& state);  // throws InputError
    void read_table(const HttpRequest& request, const ExchangePointer& exchange, Form form);
    void begin_after_census(const ReaderPointer& reader);
    void send_part(const ReaderPointer& reader, Node& node, Instant now);
    [[nodiscard]] static std::string lines_of(Reader& reader, std::vector<Document> rows);
    void stream_part(const ReaderPointer& reader, std::string lines);
    [[nodiscard]] std::vector<NodeId> units_in(const EntryFilter& filter) const;

    NodeHost& host_;
    StatusHandler on_status_;
    WantedCommands wanted_;
    UnitState state_;  // one program may report the battery, and another the state
    HeldRequests<Reader> readers_{unit_readers_max};
};

}  // namespace emberline
