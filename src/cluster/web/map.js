// Draws the field, and turns the pointer's moves into "this node" and "these nodes".

const MARGIN_PX = 28;
const CLICK_PX = 12; // a press that moves less than this is a click, and reaches a node this near
const CONSOLE_SCALE = 1.4; // consoles are larger, and lie on top
const FLASH_MS = 450;
const LINK_COLOUR = "#26323e";
const CUT_COLOUR = "#c084fc";
// A node takes the first colour whose lag it does not exceed.
export const LAG_COLOURS = [[0, "#38bdf8"], [3, "#3b6fd4"], [20, "#f59e0b"], [Infinity, "#ef4444"]];

function shape(pen, node, radius) {
  pen.beginPath();
  if (node.console) {
    pen.rect(-radius, -radius, 2 * radius, 2 * radius);
  } else {
    pen.arc(0, 0, radius, 0, 2 * Math.PI);
  }
}

function outline(pen, node, radius, colour) {
  shape(pen, node, radius);
  pen.strokeStyle = colour;
  pen.stroke();
}

// Around the pen's origin. `flash` falls from 1 to 0 after a delivery.
export function drawNode(pen, node, size, lag, flash) {
  const radius = size * (node.console ? CONSOLE_SCALE : 1);
  pen.lineWidth = 1.8;
  if (node.partitioned) {
    shape(pen, node, radius + 6);
    pen.fillStyle = `${CUT_COLOUR}55`;
    pen.fill();
  }
  if (!node.up) {
    pen.strokeStyle = "#94a3b8";
    pen.stroke(new Path2D(`M${-size} ${-size}L${size} ${size}M${size} ${-size}L${-size} ${size}`));
    return;
  }
  if (flash > 0) {
    shape(pen, node, radius + 5 * flash);
    pen.fillStyle = `rgba(186, 230, 253, ${0.45 * flash})`;
    pen.fill();
  }
  const colour = LAG_COLOURS.find(([most]) => lag <= most)[1];
  if (node.forwarder || node.console) {
    shape(pen, node, radius);
    pen.fillStyle = colour;
    pen.fill();
  }
  outline(pen, node, node.forwarder || node.console ? radius : 0.75 * radius, node.console ? "#fff" : colour);
  if (node.voter) {
    outline(pen, node, radius + 4.5, "#fde047");
  }
}

export class FieldMap {
  constructor(canvas, { onPoint, onClick, onLoop }) {
    this.canvas = canvas;
    this.onPoint = onPoint;
    this.pointedId = null;
    this.nodes = [];
    this.flashedAt = new Map();
    this.stroke = null;
    canvas.addEventListener("pointerdown", (event) => {
      // With Ctrl held, a Mac's one button is its right one.
      const isPlain = event.button === 0 && event.isPrimary && !event.ctrlKey;
      this.stroke = isPlain ? [[event.offsetX, event.offsetY]] : null;
      canvas.setPointerCapture(event.pointerId);
      this.pointAt(event);
    });
    canvas.addEventListener("pointermove", (event) => {
      if (this.stroke) {
        this.stroke.push([event.offsetX, event.offsetY]);
      }
      this.pointAt(event);
    });
    // A finger cannot hover, so its tap only points.
    canvas.addEventListener("pointerup", (event) => this.finishStroke(event.pointerType === "mouse" ? onClick : () => {}, onLoop));
    canvas.addEventListener("pointercancel", () => {
      this.stroke = null;
    });
    canvas.addEventListener("pointerleave", (event) => {
      if (event.pointerType === "mouse") {
        this.pointedId = null;
        this.tellPointed();
      }
    });
  }

  pointAt(event) {
    const node = this.nodeAt(event.offsetX, event.offsetY);
    this.pointedId = node ? node.id : null;
    this.byTouch = event.pointerType !== "mouse";
    this.tellPointed();
  }

  get pointed() {
    return this.nodes.find((node) => node.id === this.pointedId);
  }

  tellPointed() {
    this.onPoint(this.pointed, this.byTouch);
  }

  show(state, newest) {
    state.nodes.forEach((node, place) => {
      if (this.nodes.length > 0 && node.index > this.nodes[place].index) {
        this.flashedAt.set(node.id, performance.now());
      }
    });
    this.nodes = state.nodes;
    this.newest = newest;
    this.rangeM = state.range_m;
    this.draw();
    this.tellPointed();
  }

  // The frame only grows, so that a driving console does not shake the map.
  fit() {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const xs = this.nodes.map((node) => node.x_m).concat(this.xs || []);
    const ys = this.nodes.map((node) => node.y_m).concat(this.ys || []);
    const [west, east] = this.xs = [Math.min(...xs), Math.max(...xs)];
    const [south, north] = this.ys = [Math.min(...ys), Math.max(...ys)];
    const scale = Math.min((width - 2 * MARGIN_PX) / (east - west || 1), (height - 2 * MARGIN_PX) / (north - south || 1));
    this.placeOf = (node) => [
      width / 2 + (node.x_m - (west + east) / 2) * scale,
      height / 2 - (node.y_m - (south + north) / 2) * scale,
    ];
    this.size = Math.max(2.5, Math.min(9, Math.sqrt(width * height / this.nodes.length) / 8));
    this.canvas.width = width * devicePixelRatio;
    this.canvas.height = height * devicePixelRatio;
  }

  draw() {
    this.fit();
    const pen = this.canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    this.drawLinks(pen);
    for (const node of [...this.nodes].sort((one, other) => one.console - other.console)) {
      const age = performance.now() - (this.flashedAt.get(node.id) || -Infinity);
      pen.save();
      pen.translate(...this.placeOf(node));
      drawNode(pen, node, this.size, this.newest - node.index, 1 - age / FLASH_MS);
      pen.restore();
    }
    if (this.stroke) {
      pen.strokeStyle = CUT_COLOUR;
      pen.stroke(this.strokePath());
    }
  }

  drawLinks(pen) {
    const live = this.nodes.filter((node) => node.up).sort((one, other) => one.x_m - other.x_m);
    pen.beginPath();
    live.forEach((node, place) => {
      for (let next = place + 1; next < live.length && live[next].x_m - node.x_m < this.rangeM; next += 1) {
        const other = live[next];
        if (node.partitioned === other.partitioned && Math.hypot(other.x_m - node.x_m, other.y_m - node.y_m) < this.rangeM) {
          pen.moveTo(...this.placeOf(node));
          pen.lineTo(...this.placeOf(other));
        }
      }
    });
    pen.strokeStyle = LINK_COLOUR;
    pen.stroke();
  }

  nodeAt(x, y) {
    const distance = (node) => Math.hypot(this.placeOf(node)[0] - x, this.placeOf(node)[1] - y);
    const near = this.nodes.filter((node) => distance(node) <= CLICK_PX).sort((one, other) => distance(one) - distance(other));
    return near.find((node) => node.console && distance(node) <= CONSOLE_SCALE * this.size) || near[0];
  }

  strokePath() {
    return new Path2D(`M${this.stroke.join("L")}Z`);
  }

  finishStroke(onClick, onLoop) {
    if (!this.stroke) {
      return;
    }
    const [startX, startY] = this.stroke[0];
    if (this.stroke.some(([x, y]) => Math.hypot(x - startX, y - startY) > CLICK_PX)) {
      const loop = this.strokePath();
      const unscaled = document.createElement("canvas").getContext("2d");
      const inside = this.nodes.filter((node) => unscaled.isPointInPath(loop, ...this.placeOf(node)));
      if (inside.length > 0) {
        onLoop(inside);
      }
    } else if (this.nodeAt(startX, startY)) {
      onClick(this.nodeAt(startX, startY));
    }
    this.stroke = null;
  }
}
