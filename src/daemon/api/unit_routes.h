#pragma once

#include "daemon/api/documents.h"
#include "daemon/api/held_requests.h"
#include "daemon/host/node_host.h"
#include "daemon/host/own_topics.h"
#include "daemon/host/unit_condition.h"

namespace emberline {

// /v1/nodes, /v1/nodes.geojson, /v1/roster and /v1/state.
class UnitRoutes {
public:
    using StatusHandler = std::function<void(NodeId, const UnitStatus&)>;

    // `on_status` gets each row that a client is shown.
    UnitRoutes(NodeHost& host, OwnTopics& own, StatusHandler on_status);

    void list_nodes(const HttpRequest& request, const ExchangePointer& exchange);
    void map_nodes(const HttpRequest& request, const ExchangePointer& exchange);
    void list_roster(const HttpRequest& request, const ExchangePointer& exchange);
    void report_state(const HttpRequest& request, const ExchangePointer& exchange);
    // How many units were in each condition, of those that a client has lately been shown.
    [[nodiscard]] std::map<Condition, std::size_t> conditions() const;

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

    struct Row;

    [[nodiscard]] StandingCommands::Found find_standing(Node& node, Instant now, NodeId unit,
                                                        const UnitStatus& status);
    // It adds the entries whose proofs must be checked.
    [[nodiscard]] Row read_row(Node& node, Instant now, NodeId unit, std::vector<service::Delivery>& entries);
    [[nodiscard]] std::vector<std::pair<TopicView, Condition>> judge_topics(
        Row& row, std::vector<Entry>::iterator& checked);
    [[nodiscard]] Document judge(Row row, std::vector<Entry>::iterator& checked);
    void read_table(const HttpRequest& request, const ExchangePointer& exchange, Form form);
    void begin_after_census(const ReaderPointer& reader);
    void send_part(const ReaderPointer& reader, Node& node, Instant now);
    [[nodiscard]] static std::string lines_of(Reader& reader, std::vector<Document> rows);
    void stream_part(const ReaderPointer& reader, std::string lines);
    [[nodiscard]] std::vector<NodeId> units_in(const EntryFilter& filter) const;

    NodeHost& host_;
    OwnTopics& own_;
    StatusHandler on_status_;
    StandingCommands standing_;
    std::map<NodeId, std::pair<Condition, WallTime>> shown_;
    HeldRequests<Reader> readers_{unit_readers_max};
};

}  // namespace emberline
