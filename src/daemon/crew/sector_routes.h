#pragma once

#include "daemon/crew/errand.h"
#include "daemon/crew/kind_reader.h"
#include "daemon/crew/sectors.h"

namespace emberline {

// /v1/sectors, at a console.
class SectorRoutes {
public:
    SectorRoutes(NodeHost& host, const Errands& errands);

    void list(const HttpRequest& request, const ExchangePointer& exchange);
    void change(const HttpRequest& request, const ExchangePointer& exchange);
    // Gives those as they are now. Nothing if this console lacks a step.
    void read(const ExchangePointer& exchange,
              const std::function<void(const Sectors*, Node&, Instant)>& then);

private:
    // Its former holder may still take the sector for its own.
    struct Seizure {
        Entry entry;
        std::optional<Instant> first_look;
    };

    void add(const Entry& entry);
    // Whether a console that has lost it by a seizure may know neither of that nor of being cut off.
    [[nodiscard]] bool is_settling(const std::string& name, Instant now);
    // Once the log has `index`. A holder is answered only when the sector has settled.
    void answer(const ExchangePointer& exchange, const SectorStep& step, LogIndex index, WallTime deadline);
    // Once the log has `index`. Refuses the request if the reading is in more doubt than is allowed.
    void with_sectors(const ExchangePointer& exchange, LogIndex index, Doubt allowed,
                      std::function<void(Node&, Instant)> then);
    void send(const HttpRequest& request, const ExchangePointer& exchange, const SectorStep& step,
              WallTime deadline);
    [[nodiscard]] std::string line_of(const std::string& name, Instant now);
    [[nodiscard]] HttpResponse refusal(const std::string& name, std::string_view why,
                                       std::string_view advice = {}) const;

    NodeHost& host_;
    const Errands& errands_;
    Sectors sectors_;
    std::map<std::string, std::map<NodeId, Seizure>> seizures_;  // by sector, and the console that lost it
    KindReader reader_;
};

}  // namespace emberline
