emberline_layer(cluster emberline_airlink emberline_daemon emberline_record)
emberline_embed(emberline_cluster web/cluster.html web/cluster.css web/cluster.js web/map.js)
