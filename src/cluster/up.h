// A mesh left running for people.
#pragma once

#include "cluster/cluster.h"
#include "daemon/client/api_client.h"

namespace emberline::cluster {

struct UpOptions {
    LocalOptions local;
    std::string page_listen = "127.0.0.1:0";
    bool load = false;  // also play the scenario's commands
};

struct MeshAccess {
    std::filesystem::path address_file;  // a CSV table with a row for each node
    NodeAddress page;
    MediumAddress medium;
};

// Runs the scenario's field and radio, without its faults, until it is interrupted.
// `on_ready` is called once every node serves its API.
void keep_up(Scenario scenario, const UpOptions& options, const Observer& observer,
             const std::function<void(const MeshAccess&)>& on_ready);

}  // namespace emberline::cluster
