#pragma once

#include "daemon/api/command_routes.h"
#include "daemon/api/event_routes.h"
#include "daemon/api/guard.h"
#include "daemon/api/log_routes.h"
#include "daemon/api/shift_routes.h"
#include "daemon/api/unit_routes.h"
#include "daemon/crew/run_routes.h"
#include "daemon/crew/sector_routes.h"
#include "daemon/crew/warnings.h"
#include "daemon/host/proof_watch.h"
#include "daemon/logbook/logbook_keeper.h"
#include "modem/wall_clock.h"

namespace emberline {

// Guards each request, and hands it to its route. docs/operators/api.md is the reference.
class Api final : public NodeObserver {
public:
    Api(NodeHost& host, LogbookKeeper& keeper, ApiTokens tokens, std::vector<std::string> host_names,
        std::filesystem::path plans, std::filesystem::path supplies);

    void handle(const HttpRequest& request, const ExchangePointer& exchange);

    void on_update(const CommandUpdate& update) override;
    void on_log_changed(Instant now) override {
        keeper_.read_clocks(now);
        commands_.on_log_changed();
        log_.on_log_changed(now);
        proof_watch_.on_log_changed(now);
    }

private:
    struct Call {
        const HttpRequest& request;
        const ExchangePointer& exchange;
        std::string name;  // what stands in the path where the route has a #
    };
    struct Route {
        std::string_view method;
        std::string_view path;
        std::function<void(const Call&)> action;
    };

    [[nodiscard]] std::vector<Route> make_routes();
    void route(const HttpRequest& request, const ExchangePointer& exchange);
    [[nodiscard]] NodeStatus full_status(Instant now) const;
    // Gives the node an order, if there is one, and answers with its status.
    void answer_status(const Call& call, void (Node::*order)(Instant));
    void start_at_present(const Call& call);
    void list_orders(const Call& call);
    void carry_order(const Call& call);
    void answer_metrics(const Call& call);

    NodeHost& host_;
    LogbookKeeper& keeper_;
    ApiTokens tokens_;
    std::vector<std::string> host_names_;
    OwnTopics own_;
    CommandRoutes commands_;
    LogRoutes log_;
    UnitRoutes units_;
    EventRoutes events_;
    ShiftRoutes shift_;
    Errands errands_{host_, std::bind_front(&CommandRoutes::submit, &commands_)};
    RunRoutes runs_;
    SectorRoutes sectors_{host_, errands_};
    Warnings warnings_{host_, sectors_};
    ProofWatch proof_watch_{host_};
    std::vector<Bytes> enclosures_;  // for the next history's record
    std::vector<Route> routes_;
    WallTime started_ = WallClock::now();
};

}  // namespace emberline
